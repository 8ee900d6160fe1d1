# The cost of an expert call

## Questions for several machines

Network namespaces give the counts of a call, but not their price on VMs whose traffic passes a user-space tunnel.

1. What do a packet, a byte and a wake-up cost there, and how much do TCP's bare acknowledgements add to a call?
   Four 4-core VMs answer it, with an echo program that alternates TCP options and UDP.
2. Does a datagram transport in our own stack beat tuned TCP there, also with loss and at an MTU of 1,500? The same four VMs, once for each MTU.
