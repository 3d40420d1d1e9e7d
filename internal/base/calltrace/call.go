package calltrace

import "time"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Request Call
//msgp:limit arrays:64

// Request names one request of a client, in the same way on both ends.
type Request struct {
	Addr   string // of the node; a node leaves out its own
	Method uint16
	Number uint64 // on its connection
}

// Call is one end's account of a slow call.
type Call struct {
	Client  string // set by the node that keeps it
	Request Request
	Age     time.Duration // since it ended
	Took    time.Duration
	Spent   []time.Duration // by Stage
}
