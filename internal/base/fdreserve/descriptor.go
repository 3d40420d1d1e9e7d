// Package fdreserve shares out the process's file descriptors, so that clients' connections cannot take those that
// the journal, the bucket and other nodes need.
package fdreserve

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// One descriptor in reserveShare is not for clients.
	reserveShare = 8
	retryEvery   = 10 * time.Millisecond
	openTimeout  = time.Minute
)

// holders has a func() for each part of the process that can give a descriptor up.
var holders sync.Map

// Exhausted reports whether an error is for want of a descriptor.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Reserved reports whether a connection has taken a descriptor from the reserve. The kernel deals out the lowest that
// is free, so its number tells.
func Reserved(conn net.Conn) (reserved bool) {
	var limit syscall.Rlimit
	socket, real := conn.(syscall.Conn)
	if !real || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { reserved = uint64(fd) >= limit.Cur-limit.Cur/reserveShare }) == nil && reserved
}

// Offer has OpenFile call release, which should close something, whenever it finds no descriptor.
func Offer(release func()) (withdraw func()) {
	holders.Store(&release, release)
	return func() { holders.Delete(&release) }
}

// OpenFile is os.OpenFile, but takes back a descriptor that is on offer, or waits for one, if there is none.
func OpenFile(name string, flag int, perm os.FileMode) (*os.File, error) {
	for began := time.Now(); ; time.Sleep(retryEvery) {
		file, err := os.OpenFile(name, flag, perm)
		if !Exhausted(err) || time.Since(began) > openTimeout {
			return file, err
		}
		for _, release := range holders.Range {
			release.(func())()
		}
	}
}
