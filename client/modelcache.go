package client

import (
	"runtime"
	"sync"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
)

// sharedModelCount is the number of groups whose latest model stays decoded under Options.ShareModels.
const sharedModelCount = 128

// modelCache finds decoded models by ETag. Its references are weak, so it holds only the models
// that callers still use, and the latest one of each recently seen group.
type modelCache struct {
	byETag        sync.Map // string to weak.Pointer[Model]
	latestByGroup *lru.Cache[uint64, *Model]
	// byURL holds the latest candidates and evaluated models. It is nil unless clients share models.
	byURL *lru.Cache[string, *Model]
}

func newModelCache(sharesModels bool) *modelCache {
	// lru.New fails only for a size below 1.
	cache, groupCount := &modelCache{}, 1
	if sharesModels {
		groupCount = sharedModelCount
		cache.byURL, _ = lru.New[string, *Model](sharedModelCount)
	}
	cache.latestByGroup, _ = lru.New[uint64, *Model](groupCount)
	return cache
}

func (m *modelCache) findNamedModel(url string) (model *Model) {
	if m.byURL != nil {
		model, _ = m.byURL.Get(url)
	}
	return model
}

func (m *modelCache) addNamedModel(url string, model *Model) {
	if m.byURL != nil {
		m.byURL.Add(url, model)
	}
}

func (m *modelCache) findModel(etag string) *Model {
	if entry, found := m.byETag.Load(etag); found {
		return entry.(weak.Pointer[Model]).Value()
	}
	return nil
}

// addModel returns the cached model with model's ETag, which is another one if a concurrent download won.
func (m *modelCache) addModel(group uint64, model *Model) *Model {
	etag, pointer := model.etag, weak.Make(model)
	if existing := m.findModel(etag); existing != nil {
		return existing
	}
	m.byETag.Store(etag, pointer)
	m.latestByGroup.Add(group, model)
	runtime.AddCleanup(model, func(etag string) { m.byETag.CompareAndDelete(etag, pointer) }, etag)
	return model
}
