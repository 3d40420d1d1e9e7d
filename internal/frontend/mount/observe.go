package mount

import (
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// observedAs groups the kernel's requests as an operator thinks of them. The rest go unobserved: among them is the wait
// for a lock, which may rightly take hours.
var observedAs = map[fusedev.Opcode]string{
	fusedev.Lookup: "lookup", fusedev.Getattr: "getattr", fusedev.Setattr: "setattr", fusedev.Readlink: "readlink",
	fusedev.Create: "create", fusedev.Tmpfile: "create", fusedev.Mknod: "create", fusedev.Symlink: "create", fusedev.Link: "create", fusedev.Mkdir: "mkdir",
	fusedev.Unlink: "remove", fusedev.Rmdir: "remove", fusedev.Rename: "rename", fusedev.Rename2: "rename",
	fusedev.Open: "open", fusedev.Opendir: "open", fusedev.Readdir: "readdir", fusedev.Read: "read", fusedev.Write: "write", fusedev.CopyRange: "write",
	fusedev.Getxattr: "xattr", fusedev.Listxattr: "xattr", fusedev.Setxattr: "xattr", fusedev.Removexattr: "xattr",
	fusedev.Getlk: "lock", fusedev.Setlk: "lock",
}

// observed times the requests of a handler.
type observed struct {
	fusedev.Handler
	observers map[fusedev.Opcode]func(time.Duration)
}

// observe is a variable so that a test can count every request.
var observe = func(handler fusedev.Handler, observer func(op string) func(time.Duration)) fusedev.Handler {
	if observer == nil {
		return handler
	}
	o := observed{handler, map[fusedev.Opcode]func(time.Duration){}}
	for op, name := range observedAs {
		o.observers[op] = observer(name)
	}
	return o
}

func (o observed) Handle(r *fusedev.Request) {
	observer, began := o.observers[r.Op()], time.Now()
	if o.Handler.Handle(r); observer != nil {
		observer(time.Since(began))
	}
}
