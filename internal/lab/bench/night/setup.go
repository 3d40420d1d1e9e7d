package night

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

// formatVersion covers the plan stored in a tree, the tree's layout and contents, and a stored Share.
const formatVersion = 2

const (
	maxPlanBytes    = 64 << 10
	maxSetUpThreads = 2048
)

type storedPlan struct {
	Version int  `json:"version"`
	Plan    Plan `json:"plan"`
}

func planFile(tree string) string { return tree + "/plan.json" }

// SetUp fills the plan's tree, which is an empty folder. The plan itself is stored last, so it marks a finished tree.
func SetUp(ctx context.Context, plan Plan, targets []target.FS) error {
	stored, err := json.Marshal(storedPlan{Version: formatVersion, Plan: plan})
	if err != nil {
		return err
	}
	var judge referee.Referee
	judge.MakeDirs(ctx, targets, plan.Tree, plan.dirs())
	python, fixed := plan.python(), plan.Modules+plan.Assets
	if plan.AssetsOf != "" {
		fixed = 0
	}
	steps := []struct {
		items, threads int
		write          func(i int, tree referee.Tree)
	}{
		{fixed, min(max(plan.Workers, referee.Threads), maxSetUpThreads), func(i int, tree referee.Tree) { plan.fixedFile(python, i).Put(tree) }},
		{plan.Textures, referee.Threads, func(i int, tree referee.Tree) { plan.textures().Write(tree, plan.texture(i), plan.texture(i), 0) }},
		{1, 1, func(_ int, tree referee.Tree) {
			if file, ok := tree.Create(planFile(plan.Tree), 0); ok {
				file.WriteBytes(stored, 0)
				file.Close()
			}
		}},
	}
	for _, step := range steps {
		if judge.Err(ctx) == nil {
			judge.Each(ctx, targets, step.threads, step.items, step.write)
		}
	}
	if err := judge.Err(ctx); err != nil {
		return fmt.Errorf("setting up %s: %w", plan.Tree, err)
	}
	return nil
}

// BorrowAssets has the plan use the program and the assets of a tree that SetUp has made.
func (p *Plan) BorrowAssets(view target.FS, tree string) error {
	lender, err := readPlan(view, tree)
	p.AssetsOf, p.AssetSeed, p.Assets, p.MaxAsset = lender.fixedTree(), lender.fixedSeed(), lender.Assets, lender.MaxAsset
	p.Modules = lender.Modules
	return err
}

// Join reads the plan of a tree that SetUp has made, and claims a share of it. Each share can be claimed once.
func Join(view target.FS, tree string, share int) (Plan, error) {
	plan, err := readPlan(view, tree)
	if err != nil {
		return Plan{}, err
	}
	err = view.Mkdir(fmt.Sprintf("%s/share%d", tree, share))
	if errors.Is(err, fs.ErrExist) {
		return Plan{}, fmt.Errorf("share %d of %s has been run before: give each machine its own share, and each run a new tree", share, tree)
	}
	return plan, err
}

func readPlan(view target.FS, tree string) (Plan, error) {
	file, err := view.Open(planFile(tree), os.O_RDONLY)
	if err != nil {
		return Plan{}, fmt.Errorf("%s is not a tree that has been set up: %w", tree, err)
	}
	encoded := make([]byte, maxPlanBytes)
	n, readErr := file.ReadAt(encoded, 0)
	if err := file.Close(); err != nil {
		return Plan{}, err
	}
	var stored storedPlan
	if err := json.Unmarshal(encoded[:n], &stored); err != nil {
		return Plan{}, fmt.Errorf("reading %s: %w", planFile(tree), errors.Join(err, readErr))
	}
	if stored.Version != formatVersion {
		return Plan{}, fmt.Errorf("%s has format %d, and this program knows only %d: set up a new tree", tree, stored.Version, formatVersion)
	}
	if stored.Plan.Tree != tree {
		return Plan{}, fmt.Errorf("%s was set up as %s, and its contents depend on that name", tree, stored.Plan.Tree)
	}
	if err := stored.Plan.Validate(); err != nil {
		return Plan{}, fmt.Errorf("%s: %w", planFile(tree), err)
	}
	return stored.Plan, nil
}
