# Suspicions about the gateways

A model tried these with the packaged settings, and with the clients of Linux 6.12 in an emulated guest.

| suspicion | outcome |
| --- | --- |
| X16, Y14: `O_SYNC` in the test hides a stale mount | Refuted. The test passes without it. [The stale read](gateways.md#a-stale-read-after-a-write-over-smb) was the client's, and `cache=none` cures it. |
| X17: both clients read old bytes | Reproduced, as [H16](bugs/H16-a-new-smb-open-gets-the-old-file.md) and [H17](bugs/H17-an-nfs-writer-reads-old-bytes.md). |
| X18: an open file gives ESTALE over NFS | Reproduced and fixed, as [H18](bugs/H18-an-open-nfs-file-goes-stale.md). |
| X67: locks that do not bind | Reproduced, as [H19](bugs/H19-flock-does-not-bind-a-gateways-clients.md) and [H20](bugs/H20-an-smb-lock-is-lost-in-silence.md). |
| Linux shows Ganesha's failed listing as a short one | Reproduced and fixed, in [H6](bugs/H6-ganesha-cuts-a-listing-short.md). |
| Samba refuses names that begin with `._` | Reproduced and fixed, as [H27](bugs/H27-samba-refuses-some-names.md). |
| `del *` reports an error beside a `._` file | Reproduced. It is what is left of [H27](bugs/H27-samba-refuses-some-names.md). |
| Ganesha with more than 16 groups | Not tried. |
| The two tests of a gateway that stops fail by chance | Not repeated. Each passed 26 times under the race detector, with up to ten at once on three processors. Six of those were with Samba 4.25.4 and Ganesha 15.13. |
