add_module(simulation DEPENDS controller orchestrator)
