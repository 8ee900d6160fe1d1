add_module(local_cluster DEPENDS api bench ledger model_generator supervisor)
