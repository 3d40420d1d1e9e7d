package night

import (
	"github.com/shoal-fs/shoal/client"
)

// readOnly is the mode that makes a texture immutable.
const readOnly = 0o444

// MakeImmutable follows SetUp if the plan is Immutable.
func (p *Plan) MakeImmutable(tree *client.FS) error {
	for i := range p.Textures {
		if err := tree.Chmod(p.texture(i), readOnly); err != nil {
			return err
		}
	}
	if err := tree.MakeImmutableWhenReadOnly(p.textureDir()); err != nil {
		return err
	}
	return tree.MakeImmutable(p.toolDir())
}
