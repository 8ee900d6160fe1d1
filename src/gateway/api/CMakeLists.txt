add_module(api DEPENDS base text absl::cord Boost::json
           TEST_DEPENDS text_testing)
