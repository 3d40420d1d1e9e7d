package wire

import (
	"net/url"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Build is what a named client says of its program as it greets. It is only shown to operators.
type Build struct {
	Release string
	// WritableMappings is set for a mount whose connection to the kernel allows stores through shared mappings.
	WritableMappings bool
}

// word returns the build and the caller's zone as one word of a greeting, to which later releases may add keys.
func (b Build) word(zone ident.Zone) string {
	values := url.Values{"release": {b.Release}}
	if b.WritableMappings {
		values.Set("writable-mappings", "")
	}
	if zone != "" {
		values.Set("zone", string(zone))
	}
	return values.Encode()
}

func parseBuild(word string) (Build, ident.Zone) {
	values, _ := url.ParseQuery(word) // what cannot be parsed is left out
	return Build{Release: printable(values.Get("release")), WritableMappings: values.Has("writable-mappings")}, ident.Zone(values.Get("zone"))
}

// BuildCount is how many connected clients have one build.
type BuildCount struct {
	Build
	Clients int
}

// Builds counts the named clients that are connected, in no order.
func (s *Server) Builds() (counts []BuildCount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for build, clients := range s.builds {
		counts = append(counts, BuildCount{build, len(clients)})
	}
	return counts
}

// connCounts has the number of open connections of each named client that has any.
type connCounts map[string]int

func (counts connCounts) remove(name string) {
	if counts[name]--; counts[name] <= 0 {
		delete(counts, name)
	}
}
