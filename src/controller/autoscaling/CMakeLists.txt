add_module(autoscaling DEPENDS base)
