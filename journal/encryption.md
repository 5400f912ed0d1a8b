# Encryption and rotation of the secret

## Problem

Lock values and forwarded writes carried names and data in the clear, and only `mkfs` replaced a leaked secret.
A scratch file takes about 6.5 messages, each sealed once and opened once, so the cost of a small frame matters most.

## Cipher

Nanoseconds of CPU time to seal one frame with libsodium 1.0.18, in a loop on a busy machine (one run):

| Bytes | The tag of 1.2.1 | ChaCha20-Poly1305 | AES-256-GCM with an expanded key |
|---|---|---|---|
| 100 | 321 | 729 | 218 |
| 4,096 | 1,455 | 3,560 | 2,281 |
| 65,536 | 19,058 | 53,874 | 34,697 |

The first plan was ChaCha20 alone. AES-GCM makes a small frame cheaper than before, but libsodium has it only with AES-NI, so both are frame versions.
Its key is replaced every 16 MiB, since a session can last for months. That is far more often than needed, so that tests reach it.

A frame is opened into a second buffer. Its handler can decline it, and `receive()` then opens it again, which a decryption in place would break.

## Rotation

| Question | Options | Choice |
|---|---|---|
| How members confirm a step | A field of the heartbeat, which a holder of the leaked secret cannot write. Or an answer with a MAC under the new secret | The answer: as safe, with no change of the heartbeat and no polling |
| How steps are ordered | A counter. Or the time, and at least one more than before | The time. After a rollback, release 1.2.1 clears the field on the disk, and a node would then ignore a low counter |
| A node that joins meanwhile | Refuse joins. Or let it read the superblock again | It reads each second until its admission, and once after. Answers have the view epoch, so the driver misses no new member |
