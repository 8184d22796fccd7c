# The usage limit of a TLS key

RFC 8446 allows one AES-GCM key 2^24.5 full records, about 390 GB. A busy peer connection can reach that. Nodes answered key
updates but started none.

| Option | Result |
|---|---|
| Start a key update | Netty's binding has no `SSL_key_update`, and its native library exports none of BoringSSL's symbols |
| The JDK's TLS, which updates keys by itself | It would give up [the direct path to BoringSSL](peer-transport.md) |
| Open the next connection before closing the old one | Rejected on paper. It saves one handshake, and messages in flight on the old one are still lost |
| **Close the stream after it has sent 256 GiB** | Chosen. Peers and sessions already recover from a reset, and one rule covers both |

The pause that such a close causes under load was not measured.
