add_module(single_process DEPENDS expert_host
           TEST_DEPENDS bench orchestrator CLI11::CLI11)
