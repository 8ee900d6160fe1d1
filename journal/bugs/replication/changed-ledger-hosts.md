# The generator accepted a change of the ledger's hosts

A lead of a tester, a model, from reading; no loss was shown. Members with different lists count different copies, so after a reduction an
election could ignore both copies of a commit.

The generator now compares the ledger hosts with those of its previous output, and refuses a change unless no address is kept, which is a
new ledger. It cannot notice a change that uses a new output directory. Test: `test_the_hosts_of_a_ledger_are_fixed`.
