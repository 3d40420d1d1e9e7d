package control

import (
	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SlowCalls NamedCall
//msgp:limit arrays:65536

// ListSlowCalls returns the slow calls that ended within the last Window.
var ListSlowCalls = wire.Method[Window, SlowCalls]{ID: 721, Name: "slow-calls", Role: creds.Admin}

// SlowCalls are those that the node has answered, and those that clients have told it of, whichever node they called.
type SlowCalls struct{ Answered, Told []NamedCall }

// NamedCall is a call, and the name of its method.
type NamedCall struct {
	Method string
	Call   calltrace.Call
}
