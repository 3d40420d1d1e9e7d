package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

const (
	// spaceLasts is how long an answer about space is used without asking again.
	spaceLasts = time.Second
	// spaceWait is how long callers wait for a new answer, from when it was asked for.
	spaceWait = 250 * time.Millisecond
	// spaceTimeout ends a question that nobody waits for any more.
	spaceTimeout = 10 * time.Second
	// mostSpaceQuestions bounds the inodes that are asked about at once.
	mostSpaceQuestions = 64
)

// spaces has the last figures of the tree and of the projects that the client has been asked about.
type spaces struct {
	mu     sync.Mutex
	known  map[ident.Project]knownSpace
	asking map[ident.Ino]*spaceQuestion
}

type knownSpace struct {
	project.SpaceReply
	until clock.Instant
}

// Space returns the usage and the quota of an inode's project, or the whole tree's usage if it is in none. It cannot fail or
// hang: unless the cluster answers at once, it returns the last figures that it had, or no usage.
func (c *Client) Space(ino ident.Ino) project.SpaceReply {
	s := &c.spaces
	s.mu.Lock()
	defer s.mu.Unlock()
	attr, _ := c.CachedAttr(ino)
	if c.facts.Root != ident.Root {
		attr.Project = ident.Project(c.facts.Root)
	}
	if known := s.known[attr.Project]; attr.Ino != 0 && c.clock.Now() < known.until {
		return known.SpaceReply
	}
	q := s.asking[ino]
	if q == nil && len(s.asking) < mostSpaceQuestions && c.begin() {
		q = c.askSpace(ino)
	}
	if q != nil {
		s.mu.Unlock()
		<-q.over
		s.mu.Lock()
		attr.Project = max(attr.Project, q.project)
	}
	if known, is := s.known[attr.Project]; is {
		return known.SpaceReply
	}
	return project.SpaceReply{Limit: project.NoLimit}
}

// spaceQuestion is the asking about one inode.
type spaceQuestion struct {
	over    <-chan struct{} // It is closed at the answer, or after spaceWait.
	project ident.Project   // It is set with the answer.
}

// askSpace starts a question. The caller holds the lock of c.spaces, and has called c.begin.
func (c *Client) askSpace(ino ident.Ino) *spaceQuestion {
	s := &c.spaces
	waiting, endWait := context.WithTimeout(c.life, spaceWait)
	q := &spaceQuestion{over: waiting.Done()}
	s.asking[ino] = q
	go func() {
		defer c.running.Done()
		defer endWait()
		id, reply, err := c.fetchSpace(ino)
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.asking, ino); err == nil {
			q.project, s.known[id] = id, knownSpace{*reply, c.clock.Now().Add(spaceLasts)}
		}
	}()
	return q
}

func (c *Client) fetchSpace(ino ident.Ino) (ident.Project, *project.SpaceReply, error) {
	ctx, cancel := context.WithTimeout(c.life, spaceTimeout)
	defer cancel()
	inode, _, err := c.Stat(ctx, ino)
	if err != nil {
		return 0, &project.SpaceReply{Limit: project.NoLimit}, err
	}
	reply, err := call(ctx, c, project.Space, ident.Root.Shard(), &project.SpaceRequest{Top: inode.Project.Top()})
	return inode.Project, reply, err
}
