# Patroni's password crossed the network in clear text

Admitted by the documentation of 0.6.0. `patronictl switchover` sent the password to the primary over plain HTTP. That password
lets anyone change `archive_command`, and so run programs as `postgres`. The election's evidence that a member is empty was
unauthenticated too.

## Fix

In a generated deployment, the API uses the host's certificate, and commands also need a client certificate. A password that was
captured earlier is therefore useless.

A member of 0.6.0 reads its peers over plain HTTP and would count an upgraded one as unreachable, so the restart of the primary would
find no successor. Each member therefore publishes a tag in etcd, and all switch by a reload once every registered member has it.

| Option | Result |
|---|---|
| TLS at once, with a fallback in the new client | Not built. Old members still cannot read new ones, and the network could force the fallback |
| Accept commands only from the local host | Not built. `patronictl` on a standby's host would send the password and then fail |

## Tests and cost

`test_patroni_takes_commands_only_over_tls_with_a_client_certificate` and
`test_patroni_uses_tls_once_no_member_of_an_earlier_release_is_registered`. Each poll of a member makes a TLS handshake. Members may see each
other as unreachable for a moment at the switch, which delays no commit. A program that reads Patroni's own status pages needs `https`.
