add_module(gateway PARTS request
           DEPENDS api dashboard http ledger model quota relay session_client
           TEST_DEPENDS ledger_testing session_client_testing text_testing)
