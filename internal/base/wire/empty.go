package wire

//go:generate go tool msgp -io=false -tests=false

// Empty is the message of a request or reply that has nothing to say.
type Empty struct{}
