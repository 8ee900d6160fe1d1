add_module(json DEPENDS base Boost::json)
