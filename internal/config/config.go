// Package config defines the configuration, the one object in the bucket that says who may do what.
package config

import "github.com/shoal-fs/shoal/internal/ident"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Config Node
//msgp:limit arrays:65536

// Config is the cluster at one epoch. Once published it is never changed: make a Clone.
type Config struct {
	Cluster ident.Cluster
	CacheID ident.CacheID
	Epoch   ident.Epoch
	Nodes   []Node
	Shards  []Shard // indexed by ident.Shard
}

// NodeState is a node's part in the cluster.
type NodeState uint8

const (
	// Joining nodes have announced themselves, and have nothing yet.
	Joining NodeState = iota + 1
	// Active nodes own shards, hold replicas and cache chunks.
	Active
	// Draining nodes are giving up all three.
	Draining
	// Down nodes do not answer. Their volumes may still be needed.
	Down
)

// Node is one server, as of its latest boot.
type Node struct {
	Name   ident.NodeName
	Zone   ident.Zone
	Addr   string
	State  NodeState
	Volume ident.Volume
	Boot   ident.Boot
}

// NodeByBoot returns the node whose latest boot this is, or nil.
func (c *Config) NodeByBoot(boot ident.Boot) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Boot == boot {
			return &c.Nodes[i]
		}
	}
	return nil
}

// NodeByVolume returns the node that has the volume, or nil.
func (c *Config) NodeByVolume(volume ident.Volume) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Volume == volume {
			return &c.Nodes[i]
		}
	}
	return nil
}
