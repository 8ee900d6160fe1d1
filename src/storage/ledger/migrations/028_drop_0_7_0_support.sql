-- Programs before 0.8.0 know fewer than 27 migrations, so this row makes them
-- refuse the ledger.
INSERT INTO migrations VALUES (27) ON CONFLICT DO NOTHING;
