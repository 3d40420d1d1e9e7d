package wire

import (
	"errors"
	"fmt"
	"syscall"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Error

// Code tells a caller what it may do about an error. Codes are only ever appended.
type Code uint8

const (
	// Failed is a failure that a retry will not mend.
	Failed Code = iota + 1
	// Unreachable means that the connection failed. The call may or may not have run.
	Unreachable
	// NotOwner means that the node does not serve the shard now. A change may or may not have been made.
	NotOwner
	// Busy means that the node cannot take the call now. Try again shortly.
	Busy
	// Stale means that the thing asked for has been replaced or dropped.
	Stale
	// Denied means that the credential does not allow the call.
	Denied
	// Invalid means that the call was malformed, too large, or of another protocol version.
	Invalid
	// Corrupt means that data failed its checksum.
	Corrupt
	// Posix is a file system's own refusal, given by Errno.
	Posix
	// BucketDenied means that the object store refuses the node's keys. Only an operator can mend that.
	BucketDenied
	// Garbled means that a request changed on its way, which says nothing of stored data. Send it again.
	Garbled
)

// Error is an error as it crosses the wire.
type Error struct {
	Code    Code
	Errno   uint16 // with Posix
	Message string
	Addr    string // with NotOwner: where the shard probably is, if known
}

// Errorf makes an Error with a message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Unwrap lets errors.Is and errors.As find the errno of a Posix error.
func (e *Error) Unwrap() error {
	if e.Code == Posix {
		return syscall.Errno(e.Errno)
	}
	return nil
}

// AsError gives err the form in which it crosses the wire. A bare errno is Posix; a wrapped one is a node's own
// trouble with its disk or network, not an answer for a program.
func AsError(err error) *Error {
	if known, ok := errors.AsType[*Error](err); ok {
		sent := *known
		sent.Message = err.Error()
		return &sent
	}
	if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // only a bare errno is an answer
		return &Error{Code: Posix, Errno: uint16(errno), Message: errno.Error()}
	}
	return &Error{Code: Failed, Message: err.Error()}
}

// Is reports whether err has the code.
func Is(err error, code Code) bool {
	known, ok := errors.AsType[*Error](err)
	return ok && known.Code == code
}

// unsentError is the failure of a call that found no connection.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// Unsent reports whether a call is known to have failed before any of it was sent.
func Unsent(err error) bool {
	_, unsent := errors.AsType[unsentError](err)
	return unsent
}

// noListenerError is the failure of a call whose connection the other machine has refused.
type noListenerError struct{ error }

func (e noListenerError) Unwrap() error { return e.error }

// NoListener reports whether a call failed because its machine runs, and says that no process listens at the address.
func NoListener(err error) bool {
	_, refused := errors.AsType[noListenerError](err)
	return refused
}

// foreignPeerError is the failure to use an address at which something answers that is no node of this cluster. It is
// Unreachable, since anything may take the address of a node that has gone.
type foreignPeerError struct{ fault *Error }

func (e foreignPeerError) Error() string { return e.fault.Message }
func (e foreignPeerError) Unwrap() error { return Errorf(Unreachable, "%v", e.fault) }

// Stranger returns what is wrong with the server, if a call failed because that is no node of this cluster.
func Stranger(err error) (fault *Error, is bool) {
	stranger, is := errors.AsType[foreignPeerError](err)
	return stranger.fault, is
}
