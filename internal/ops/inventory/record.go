package inventory

import (
	"os/user"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/shoal-fs/shoal/internal/ops/walk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Name is a path for formats whose strings must be UTF-8.
type Name struct {
	// Path has U+FFFD for whatever is not UTF-8. Only then is Raw set, to the real bytes.
	Path string `json:"path" parquet:"path"`
	Raw  []byte `json:"path_bytes,omitempty" parquet:"path_bytes,optional"`
}

// NameOf keeps a path's exact bytes.
func NameOf(path string) Name {
	if utf8.ValidString(path) {
		return Name{Path: path}
	}
	return Name{strings.ToValidUTF8(path, string(utf8.RuneError)), []byte(path)}
}

// Exact returns the path as the tree has it.
func (n Name) Exact() string {
	if n.Raw != nil {
		return string(n.Raw)
	}
	return n.Path
}

// Owner is a user. User is the name on this machine, or else the number.
type Owner struct {
	UID  uint32 `json:"uid" parquet:"uid"`
	User string `json:"user" parquet:"user,dict"`
}

// Owners remembers the names of users.
type Owners struct{ names map[uint32]string }

// Of describes a user.
func (o *Owners) Of(uid uint32) Owner {
	name, known := o.names[uid]
	if !known {
		name = strconv.FormatUint(uint64(uid), 10)
		if found, err := user.LookupId(name); err == nil {
			name = strings.ToValidUTF8(found.Username, string(utf8.RuneError))
		}
		if o.names == nil {
			o.names = map[uint32]string{}
		}
		o.names[uid] = name
	}
	return Owner{uid, name}
}

// Record is one name, as a line of JSON or a row of Parquet.
type Record struct {
	Name
	Type      string `json:"type" parquet:"type,dict"`
	Bytes     int64  `json:"bytes" parquet:"bytes"`
	Allocated int64  `json:"allocated_bytes" parquet:"allocated_bytes"`
	Owner
	GID   uint32    `json:"gid" parquet:"gid"`
	Mode  uint32    `json:"mode" parquet:"mode"`
	Links uint32    `json:"links" parquet:"links"`
	Inode uint64    `json:"inode" parquet:"inode"`
	Mtime time.Time `json:"mtime" parquet:"mtime,timestamp(microsecond)"`
	Ctime time.Time `json:"ctime" parquet:"ctime,timestamp(microsecond)"`
}

var typeNames = map[uint32]string{
	syscall.S_IFREG: "file", syscall.S_IFDIR: "folder", syscall.S_IFLNK: "symlink", syscall.S_IFIFO: "fifo", syscall.S_IFSOCK: "socket",
	syscall.S_IFCHR: "device", syscall.S_IFBLK: "device",
}

// TypeName returns the word for some S_IFMT bits.
func TypeName(fileType uint32) string { return typeNames[fileType] }

// Recorder makes records.
type Recorder struct{ owners Owners }

// Record describes an entry.
func (r *Recorder) Record(e *walk.Entry) Record {
	return Record{
		Name: NameOf(e.Path), Type: TypeName(e.Type()), Bytes: int64(e.Size), Allocated: int64(e.Allocated), Owner: r.owners.Of(e.UID),
		GID: e.GID, Mode: e.Mode &^ syscall.S_IFMT, Links: e.Nlink, Inode: uint64(e.Ino), Mtime: timeOf(e.Mtime), Ctime: timeOf(e.Ctime),
	}
}

func timeOf(t fsop.Time) time.Time { return time.Unix(0, int64(t)).UTC() }
