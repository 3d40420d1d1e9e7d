package fusedev

import "fmt"

var opcodeNames = map[Opcode]string{
	Lookup: "lookup", Getattr: "getattr", Setattr: "setattr", Readlink: "readlink", Symlink: "symlink", Mknod: "mknod", Mkdir: "mkdir",
	Unlink: "unlink", Rmdir: "rmdir", Rename: "rename", Rename2: "rename", Link: "link", Open: "open", Read: "read", Write: "write",
	Statfs: "statfs", Release: "release", Setxattr: "setxattr", Getxattr: "getxattr", Listxattr: "listxattr", Removexattr: "removexattr",
	Flush: "flush", Opendir: "opendir", Readdir: "readdir", Releasedir: "releasedir", Getlk: "getlk", Setlk: "setlk", Setlkw: "setlkw",
	Create: "create", Ioctl: "ioctl", Fallocate: "fallocate", Lseek: "lseek", Tmpfile: "tmpfile", Fsync: "fsync", CopyRange: "copy",
}

func (op Opcode) String() string {
	if name, known := opcodeNames[op]; known {
		return name
	}
	return fmt.Sprint("opcode ", uint32(op))
}
