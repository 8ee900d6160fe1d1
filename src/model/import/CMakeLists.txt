add_module(model_import DEPENDS model text)
