package fsclient

import "github.com/shoal-fs/shoal/internal/proto/lease"

// Observer keeps a second cache, the kernel's, under the client's leases. It has the methods Revoke, Extended
// and Ended.
//
// To put an answer in that cache without racing a revocation: first record, where Revoke will find it, that the cache
// holds something under the answer's Lease.Key; then call Lease.Until, and let the cache keep the answer no longer than
// that. Either Until reports the revocation, or Revoke is called later and finds the record.
type Observer = lease.Observer

// Lease says, by its Key and its Until, how long an answer stays true. The zero Lease is none: the answer was true at
// some moment of the call.
type Lease = lease.Lease

// Tenure is a Lease that is kept for long. Its keeper must let go of it in Revoke.
type Tenure = lease.Tenure
