add_module(api DEPENDS base text Boost::json
           TEST_DEPENDS text_testing)
