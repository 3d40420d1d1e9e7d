// Package project defines usage, and what operators and nodes ask about projects.
package project

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Usage

// Unlimited is a limit that no project reaches, and that sums of allowances cannot overflow.
const Unlimited = 1 << 60

// NoLimit is the limit of a project that has no quota.
var NoLimit = Usage{Unlimited, Unlimited}

// Usage is an amount of the two things that a quota limits.
type Usage struct {
	Bytes int64 `json:"bytes"` // that files hold, without their holes
	Files int64 `json:"files"` // inodes of any type that have a name
}

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Bytes + v.Bytes, u.Files + v.Files} }

// Minus returns the difference.
func (u Usage) Minus(v Usage) Usage { return Usage{u.Bytes - v.Bytes, u.Files - v.Files} }

// Part returns one of n equal parts.
func (u Usage) Part(n int) Usage { return Usage{u.Bytes / int64(n), u.Files / int64(n)} }

// Min returns the fewer bytes and the fewer files.
func (u Usage) Min(v Usage) Usage { return Usage{min(u.Bytes, v.Bytes), min(u.Files, v.Files)} }

// Max returns the more bytes and the more files.
func (u Usage) Max(v Usage) Usage { return Usage{max(u.Bytes, v.Bytes), max(u.Files, v.Files)} }

// Beyond returns how far u exceeds v, which is zero where it does not.
func (u Usage) Beyond(v Usage) Usage { return u.Minus(v).Max(Usage{}) }

// Within reports whether neither part of u exceeds that of v.
func (u Usage) Within(v Usage) bool { return u.Bytes <= v.Bytes && u.Files <= v.Files }
