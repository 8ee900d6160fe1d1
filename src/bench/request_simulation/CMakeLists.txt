add_module(request_simulation DEPENDS gateway in_memory_ledger simulation
           TEST_DEPENDS absl::failure_signal_handler CLI11::CLI11)
