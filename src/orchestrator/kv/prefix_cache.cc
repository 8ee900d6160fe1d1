#include "orchestrator/kv/prefix_cache.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <iterator>
#include <utility>

namespace moeserve {
namespace {

constexpr TokenId kPaddingToken = -1;

static_assert(kHashedPageTokenCount == kKvPagePositionCount);

}  // namespace

struct PrefixCache::Node {
  KvPage page;
  Node* parent = nullptr;
  Children::iterator parent_entry;
  Children children;
  bool is_protected = false;
  LruList::iterator list_entry;
  TimePoint last_use_time = TimePoint::min();
  std::vector<PageHash> hashes;  // Insert() sets them.
};

PrefixCache::PrefixCache(int page_capacity) : page_capacity_(page_capacity) {}

PrefixCache::~PrefixCache() = default;

int PrefixCache::Key::CountCommonTokens(const Key& other) const {
  if (tenant != other.tenant) return 0;
  return std::find(tokens.begin(),
                   std::ranges::mismatch(tokens, other.tokens).in1,
                   kPaddingToken) -
         tokens.begin();
}

// Takes at most one page of `tokens`, padded with an invalid id.
PrefixCache::Key PrefixCache::MakeKey(TenantId tenant,
                                      std::span<const TokenId> tokens) {
  Key key{tenant};
  key.tokens.fill(kPaddingToken);
  std::copy_n(tokens.begin(), std::min(tokens.size(), key.tokens.size()),
              key.tokens.begin());
  return key;
}

std::pair<PrefixCache::Match, PrefixCache::Node*> PrefixCache::MatchPath(
    TenantId tenant, std::span<const TokenId> tokens) const {
  Match match;
  Node* last_node = nullptr;
  for (const Children* children = &roots_;; children = &last_node->children) {
    const Key key = MakeKey(tenant, tokens.subspan(match.token_count));
    // The longest common prefix is with a neighbor of `key` in sorted order.
    Node* best_node = nullptr;
    int best_length = 0;
    const auto consider_entry = [&](const Children::value_type& entry) {
      const int length = key.CountCommonTokens(entry.first);
      if (length <= best_length) return;
      best_node = entry.second.get();
      best_length = length;
    };
    const auto successor = children->lower_bound(key);
    if (successor != children->end()) consider_entry(*successor);
    if (successor != children->begin()) consider_entry(*std::prev(successor));
    if (best_node == nullptr) break;

    last_node = best_node;
    match.token_count += best_length;
    match.pages.push_back(best_node->page);
    if (best_length < kKvPagePositionCount) break;
  }
  return {std::move(match), last_node};
}

PrefixCache::Match PrefixCache::FindPrefix(TenantId tenant,
                                           std::span<const TokenId> tokens,
                                           TimePoint now) {
  auto [match, last_node] = MatchPath(tenant, tokens);
  // Only a page that matches in full has had a hit.
  for (Node* node = match.token_count % kKvPagePositionCount == 0
                        ? last_node
                        : last_node->parent;
       node != nullptr; node = node->parent) {
    protected_.splice(protected_.end(), GetList(*node), node->list_entry);
    node->is_protected = true;
  }
  MarkPathUsed(last_node, now);
  return std::move(match);
}

std::vector<PrefixCache::History> PrefixCache::ListHistoriesUsedAfter(
    TimePoint time) const {
  std::vector<History> histories;
  for (const LruList* list : {&probation_, &protected_}) {
    for (const Node* leaf : boost::adaptors::reverse(*list)) {
      if (leaf->last_use_time <= time) break;
      if (!leaf->children.empty()) continue;
      History& history = histories.emplace_back(
          History{leaf->parent_entry->first.tenant, {}, leaf->last_use_time});
      for (const Node* node = leaf; node != nullptr; node = node->parent) {
        const auto& tokens = node->parent_entry->first.tokens;
        std::remove_copy(tokens.rbegin(), tokens.rend(),
                         std::back_inserter(history.tokens), kPaddingToken);
        history.reused_page_count += node->is_protected;
      }
      std::ranges::reverse(history.tokens);
    }
  }
  std::ranges::stable_sort(histories, {}, &History::last_use_time);
  return histories;
}

// No key is a prefix of a sibling's, so only the neighbors of `key` can extend
// it or be extended by it.
PrefixCache::Node* PrefixCache::InsertChild(Node* parent, const Key& key,
                                            const KvPage& page,
                                            bool is_protected) {
  Children& children = parent ? parent->children : roots_;
  const auto successor = children.lower_bound(key);
  if (successor != children.end() && key.IsPrefixOf(successor->first)) {
    return successor->second.get();
  }
  if (successor != children.begin() &&
      std::prev(successor)->first.IsPrefixOf(key)) {
    RemoveSubtree(std::prev(successor)->second.get());
  }
  const auto entry = children.try_emplace(successor, key);
  entry->second = std::make_unique<Node>(Node{page, parent, entry});
  Node* node = entry->second.get();
  node->is_protected = is_protected;
  LruList& list = GetList(*node);
  node->list_entry = list.insert(list.begin(), node);
  return node;
}

void PrefixCache::Insert(TenantId tenant, std::span<const TokenId> tokens,
                         std::span<const KvPage> pages, TimePoint use_time,
                         int reused_page_count) {
  const std::vector<PageHash> hashes = ComputeAllPageHashes(tenant, tokens);
  if (hashes.empty()) return;
  Node* parent = nullptr;
  const int page_count = DivideRoundingUp(tokens.size(), kKvPagePositionCount);
  for (int index = 0; index < page_count; ++index) {
    parent = InsertChild(
        parent, MakeKey(tenant, tokens.subspan(index * kKvPagePositionCount)),
        pages[index], /*is_protected=*/index < reused_page_count);
    if (!parent->hashes.empty()) continue;
    // A partial page has all the remaining hashes.
    const auto begin = hashes.begin() + index;
    parent->hashes.assign(begin,
                          index + 1 < page_count ? begin + 1 : hashes.end());
    for (const PageHash hash : parent->hashes) RetainPageHash(hash);
  }
  MarkPathUsed(parent, use_time);
  while (probation_.size() > kProbationFraction * page_capacity_) {
    RemoveSubtree(probation_.front());
  }
  while (GetPageCount() > page_capacity_) EvictPage();
}

bool PrefixCache::EvictPage() {
  const bool evicts_protected =
      probation_.size() <= kProbationFraction * GetPageCount();
  const LruList& list = evicts_protected ? protected_ : probation_;
  if (list.empty()) return false;
  RemoveSubtree(list.front());
  return true;
}

void PrefixCache::EvictPagesUnusedSince(TimePoint time) {
  for (const LruList* list : {&probation_, &protected_}) {
    while (!list->empty() && list->front()->last_use_time <= time) {
      RemoveSubtree(list->front());
    }
  }
}

void PrefixCache::RetainPageHash(PageHash hash) {
  if (++hash_reference_counts_[hash] == 1) page_changes_.push_back(hash);
}

void PrefixCache::ReleasePageHash(PageHash hash) {
  if (--hash_reference_counts_[hash] > 0) return;
  hash_reference_counts_.erase(hash);
  page_changes_.push_back(hash | kPageRemovedBit);
}

std::vector<PageHash> PrefixCache::ListPageHashes() const {
  std::vector<PageHash> hashes;
  hashes.reserve(hash_reference_counts_.size());
  for (const auto& [hash, count] : hash_reference_counts_) {
    hashes.push_back(hash);
  }
  return hashes;
}

std::vector<uint32_t> PrefixCache::TakePageChanges() {
  return std::exchange(page_changes_, {});
}

// Goes from leaf to root, so that a prefix is evicted after its continuations.
void PrefixCache::MarkPathUsed(Node* last_node, TimePoint time) {
  const auto find_first_newer = [time](LruList& list) {
    return std::find_if(
               list.rbegin(), list.rend(),
               [time](const Node* node) { return node->last_use_time <= time; })
        .base();
  };
  const auto probation_entry = find_first_newer(probation_);
  const auto protected_entry = find_first_newer(protected_);
  for (Node* node = last_node; node != nullptr; node = node->parent) {
    if (node->last_use_time > time) continue;
    LruList& list = GetList(*node);
    list.splice(node->is_protected ? protected_entry : probation_entry, list,
                node->list_entry);
    node->last_use_time = time;
  }
}

PrefixCache::LruList& PrefixCache::GetList(const Node& node) {
  return node.is_protected ? protected_ : probation_;
}

void PrefixCache::RemoveSubtree(Node* node) {
  while (!node->children.empty()) {
    RemoveSubtree(node->children.begin()->second.get());
  }
  for (const PageHash hash : node->hashes) ReleasePageHash(hash);
  GetList(*node).erase(node->list_entry);
  (node->parent ? node->parent->children : roots_).erase(node->parent_entry);
}

}  // namespace moeserve
