#ifndef MOESERVE_MODEL_TEXT_WORD_LISTS_H_
#define MOESERVE_MODEL_TEXT_WORD_LISTS_H_

// The input of the tokenizer generator, as space-separated lists. Any change
// gives every generated model new token ids and a new fingerprint.

namespace moeserve {

// These also get a capitalized piece.
inline constexpr char kFunctionWords[] =
    "the of and to in is that for it you with on as are this be at have from "
    "or by not but we an they he she was will can all there what so if my "
    "your when how which one do no our about why who where please hello "
    "thanks yes let here now then after some many these";

inline constexpr char kCommonWords[] =
    "were had has been would could should may might must does did their them "
    "his her its me us him more most other into than also only just like up "
    "out over under before between through during without within because "
    "while each every any both few such very much even still again never "
    "always often already almost really well back down off away around "
    "against those being time year day week month hour people person man "
    "woman child children family friend world life work home house room "
    "school student teacher city country state company business service "
    "system program problem question answer number part point case group fact "
    "way thing hand eye head face side end name word line page book story "
    "letter language text message example reason result idea change order "
    "form level kind power water food money price cost market job team game "
    "music film art history science nature health body mind heart light night "
    "morning evening today tomorrow air fire earth sea river mountain tree "
    "garden road street door window table car train paper picture color sound "
    "voice weather rain sun moon star animal bird dog cat data model code "
    "file user server request response function value type list error test "
    "network memory computer software information process support customer "
    "product project report plan account email search design research expert "
    "make made know knew think thought take took see saw come came "
    "go went get got give gave find found tell told ask say said use used "
    "want need look try call feel keep leave put mean become begin start stop "
    "help show hear play run move live believe bring happen write wrote read "
    "provide sit stand lose pay meet include continue set learn lead "
    "understand watch follow create speak allow add spend grow open close "
    "walk win offer remember love consider appear buy wait serve send expect "
    "build stay fall cut reach remain explain describe summarize translate "
    "return check choose compare good new first last long great little own "
    "old right left big high low different small large next early late young "
    "important public bad same able best better short simple easy hard free "
    "full real true false sure clear possible common special strong whole "
    "certain fast slow quick helpful happy dark white black red green blue "
    "brown cold warm two three four five six seven eight nine ten hundred "
    "thousand second once upon something nothing everything someone another "
    "however together following place area office government development "
    "experience using going";

// Word parts, so that a word without its own piece takes few tokens.
inline constexpr char kFragments[] =
    "th er in re on an en at es or ed it is al ar ou st ing le ic as om ion "
    "ent il ro el ve se ly ch ce ct id et ur ol ig am ot im us ow ut ad ay ac "
    "ir ter ver un ul ation ck sh ld nd nt ight ill ith ere out ate all ess "
    "ment est ers ies ive ity able ous ful less ness ance ence ant ure age "
    "ize ism ist ial ical ally ary ory ard ast ect end ain ame and art ort "
    "our own per pro con com ex de ri ra la li lo ma me mi mo na ne ni pe po "
    "pl pr qu ta te ti to tr di do si so ab ag ap em ep if ip oc od op os ub "
    "uc ud ue ug um up oo ea ee ie ff ll mp ng ph pp ss tt 's 't 're 've 'll";

// The rest of the vocabulary is invented words: an onset, a vowel, a coda and
// an ending. The lists omit the codas and endings that would spell English
// profanity.
inline constexpr char kOnsets[] =
    "b c d f g h j k l m n p r s t v w z bl br ch cl cr dr fl fr gl gr pl pr "
    "sh sl sp st th tr";
inline constexpr char kVowels[] = "a e i o u";
inline constexpr char kCodas[] = "l n r s v nd st ll lm";
inline constexpr char kEndings[] =
    "a o y er en el on or an al ar et ic in us um ow ing ent est ive ous "
    "ate ant ure age ial ary ory";

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_WORD_LISTS_H_
