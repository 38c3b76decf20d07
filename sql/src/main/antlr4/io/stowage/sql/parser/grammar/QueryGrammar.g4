// The queries of PostgreSQL. Tokens come from io.stowage.sql.lexer.SqlLexer, by way of GrammarTokens.
//
// A few tokens of lookahead decide every choice, so that parsing takes linear time. To keep it so, a
// parenthesis around a query is a token of its own, and a word with a syntax of its own, such as
// EXISTS, is not a function's name.
grammar QueryGrammar;

tokens { FOR_PAST, NAME, STRING, NUMBER, PARAMETER, QUERY_PARENTHESIS, OPERATOR, UNKNOWN_SYMBOL, ON_CONFLICT }

singleQuery : query EOF ;

singleExpression : expression EOF ;

// DELETE, UPDATE, MERGE, and INSERT with ON CONFLICT

singleChange : with? change (returning='returning' selectItem (',' selectItem)*)? EOF ;

change
  : 'delete' 'from' target ('using' fromItem (',' fromItem)*)? ('where' expression)?  # delete
  | 'update' target assignments ('from' fromItem (',' fromItem)*)? ('where' expression)?  # update
  | 'merge' 'into' target 'using' fromItem 'on' expression mergeClause+    # merge
  | 'insert' 'into' qualifiedName ('as' label)? names? (query | 'default' 'values')
    ON_CONFLICT NAME (row ('where' predicate=expression)? | 'on' word=NAME name)?
    'do' ('nothing' | 'update' assignments ('where' condition=expression)?)  # upsert
  ;

target : 'only'? qualifiedName ('as' label | name)? ;

assignments : 'set' assignment (',' assignment)* ;

assignment : (qualifiedName | names) '=' expression ;

mergeClause
  : 'when' not='not'? 'matched' ('and' expression)? 'then'
    ('update' assignments | delete='delete' | 'do' 'nothing'
    | insert='insert' (names? 'values' row | 'default' 'values'))
  ;

// Queries

query : with? queryBody orderBy? (limit offset? | offset limit?)? ;

with : 'with' recursive='recursive'? withQuery (',' withQuery)* ;

withQuery : name names? 'as' ('not'? 'materialized')? subquery ;

queryBody
  : 'select' (distinct='distinct' ('on' on=row)? | 'all')? (selectItem (',' selectItem)*)?
    ('from' fromItem (',' fromItem)*)?
    ('where' where=expression)?
    groupBy?
    ('having' having=expression)?
    qualify? ('window' namedWindow (',' namedWindow)* qualify?)?           # select
  | 'values' row (',' row)*                                                # values
  | 'table' 'only'? qualifiedName                                          # wholeTable
  | subquery                                                               # nestedQuery
  | queryBody operator='intersect' quantifier? queryBody                   # setOperation
  | queryBody operator=('union' | 'except') quantifier? queryBody          # setOperation
  ;

qualify : 'qualify' expression ;

subquery : QUERY_PARENTHESIS query ')' ;

quantifier : 'distinct' | 'all' ;

selectItem
  : (qualifiedName '.')? '*'                                               # allColumns
  | expression ('as' label | name)?                                        # oneColumn
  ;

groupBy : 'group' 'by' quantifier? groupingElement (',' groupingElement)* ;

groupingElement
  : '(' ')'                                                                # emptyGroup
  | kind=('rollup' | 'cube') row                                           # rollupOrCube
  | 'grouping' 'sets' open groupingElement (',' groupingElement)* ')'      # groupingSets
  | expression                                                             # groupingKey
  ;

orderBy : 'order' 'by' sortItem (',' sortItem)* ;

sortItem : expression ('asc' | descending='desc')? ('nulls' nulls=('first' | 'last'))? ;

limit
  : 'limit' ('all' | expression)
  | fetch='fetch' ('first' | 'next') expression? ('row' | 'rows') ('only' | ties='with' 'ties')
  ;

offset : 'offset' expression ('row' | 'rows')? ;

// FROM

fromItem : source join* ;

join
  : 'cross' 'join' source
  | natural='natural' joinKind? 'join' source
  | asof='asof'? joinKind? 'join' fromItem ('on' expression | 'using' names ('as' label)?)
  ;

joinKind : 'inner' | ('left' | 'right' | 'full') 'outer'? ;

source
  : 'only'? qualifiedName pastPoint? alias?                                # namedSource
  | lateral='lateral'? subquery alias?                                     # derivedSource
  | 'lateral'? functionName open arguments? ')'
      ('with' ordinality='ordinality')? (typedAlias | alias)?              # functionSource
  | '(' fromItem ')' alias?                                                # nestedSource
  ;

typedAlias : ('as' label? | table=name) '(' typedName (',' typedName)* ')' ;

typedName : name type ;

arguments : argument (',' argument)* ;

argument : ((name | 'null') '=>')? expression ;

// FOR_PAST is a FOR before TIMESTAMP AS OF or VERSION AS OF. AsOfClause reads the rest.
pastPoint : FOR_PAST . 'as' . operand ;

// As in PostgreSQL, a source that has no other alias takes ASOF for one.
alias : ('as' label | name) names? | asof='asof' ;

// Expressions. In both rules, an alternative binds more tightly than those after it.

expression
  : operand                                                                # plainOperand
  | expression not='not'? operator='between' ('asymmetric' | symmetric='symmetric')?
    operand 'and' operand                                                  # between
  | expression not='not'? operator='in' (subquery | '(' expressions ')')   # in
  | expression not='not'? operator=('like' | 'ilike') operand ('escape' operand)?  # like
  | expression not='not'? operator='similar' 'to' operand ('escape' operand)?  # like
  | expression not='not'? operator=('like' | 'ilike' | OPERATOR | '~')
    all=('any' | 'some' | 'all') (subquery | '(' array=expression ')')     # quantified
  | expression comparator all=('any' | 'some' | 'all')
    (subquery | '(' array=expression ')')                                  # quantified
  | expression comparator expression                                       # comparison
  | expression operator='is' not='not'? 'distinct' 'from' expression       # distinctFrom
  | expression (operator='is' not='not'? test=('null' | 'true' | 'false' | 'unknown')
               | operator=('isnull' | 'notnull'))                          # test
  | 'not' expression                                                       # negation
  | expression operator='and' expression                                   # connective
  | expression operator='or' expression                                    # connective
  ;

comparator : '=' | '<>' | '<' | '<=' | '>' | '>=' ;

operand
  : primary                                                                # plainPrimary
  | operand operator='::' type                                             # postfixCast
  | operand bracket='[' expression ']'                                     # subscript
  | operand bracket='[' lower=expression? ':' upper=expression? ']'        # slice
  | operator=('+' | '-') operand                                           # prefix
  | operand 'collate' qualifiedName                                        # collated
  | operand operator='at' 'time' 'zone' operand                            # atTimeZone
  | operand operator='^' operand                                           # infix
  | operand operator=('*' | '/' | '%') operand                             # infix
  | operand operator=('+' | '-') operand                                   # infix
  | operator='~' operand                                                   # prefix
  | operand operator=(OPERATOR | '~') operand                              # infix
  | operand 'operator' '(' ('pg_catalog' '.')? operator=~')' ')' operand   # qualifiedInfix
  ;

primary
  : (NUMBER | STRING | PARAMETER | 'null' | 'true' | 'false')              # constant
  | 'default'                                                              # defaultValue
  | 'interval' amount=(STRING | NUMBER) (timeUnit (to='to' timeUnit)?)?    # interval
  | type STRING                                                            # typedString
  | qualifiedName                                                          # column
  | ('current_date' | 'current_timestamp' | 'localtime' | 'localtimestamp' | 'current_schema' | 'current_user'
    | 'session_user' | 'current_role' | 'current_catalog') ('(' NUMBER? ')')?  # sessionValue
  | functionName open (star='*' | quantifier? (qualifiedName '.' '*' | arguments) sorted=orderBy?)?
    nullTreatment? ')' nullTreatment?
    ('within' 'group' '(' 'order' 'by' sortItem ')')?
    ('filter' '(' 'where' filter=expression ')')?
    ('over' (name | window))?                                              # call
  | 'case' subject=expression? ('when' when+=expression 'then' then+=expression)+
    ('else' otherwise=expression)? 'end'                                   # case
  | ('cast' | 'try_cast') '(' expression 'as' type ')'                     # cast
  | 'extract' '(' label 'from' expression ')'                              # extract
  | 'position' '(' operand 'in' operand ')'                                # position
  | 'substring' open expressions ('from' from=expression)? ('for' count=expression)? ')'  # substring
  | 'overlay' '(' expressions
    ('placing' expression 'from' expression ('for' expression)?)? ')'      # overlay
  | 'trim' open side=('leading' | 'trailing' | 'both')?
    ('from' text=expressions | first=expressions ('from' text=expressions)?) ')'  # trim
  | 'exists' subquery                                                      # exists
  | subquery                                                               # scalarSubquery
  | 'array' ('[' expressions? ']' | subquery)                              # array
  | 'row' row                                                              # explicitRow
  | '(' expressions ')' ('.' field=label)?                                 # parenthesized
  ;

nullTreatment : ('ignore' | 'respect') 'nulls' ;

row : open expressions ')' ;

expressions : expression (',' expression)* ;

// The outer parenthesis of max((SELECT 1)) looks as if it were around a query.
open : '(' | QUERY_PARENTHESIS ;

// Windows

namedWindow : name 'as' window ;

window : '(' name? ('partition' 'by' expressions)? orderBy? frame? ')' ;

frame
  : unit=('rows' | 'range' | 'groups') (frameBound | 'between' frameBound 'and' frameBound)
    (exclude='exclude' ('current' 'row' | 'group' | 'ties' | 'no' 'others'))?
  ;

frameBound : 'current' 'row' | ('unbounded' | operand) side=('preceding' | 'following') ;

// Names

// TypeName reads these tokens again, since column definitions need it too.
type
  : ('pg_catalog' '.')? (plainName ('precision' | 'varying')? | 'interval' unit=intervalField?)
    ('(' NUMBER (',' '-'? NUMBER)? ')')? (('with' | 'without') 'time' 'zone')? (array='[' ']')?
  ;

names : '(' name (',' name)* ')' ;

qualifiedName : name ('.' label)* ;

functionName : plainName | 'left' | 'right' | plainName '.' label ;

// Any word, even a reserved one.
label : ~'*' ;

name
  : plainName
  | 'cube' | 'exists' | 'extract' | 'interval' | 'overlay' | 'position' | 'rollup' | 'row' | 'substring'
  | 'trim' | 'values'
  ;

plainName
  : NAME | timeUnit
  | 'at' | 'by' | 'current' | 'escape' | 'exclude' | 'filter' | 'first' | 'following' | 'grouping' | 'groups'
  | 'last' | 'materialized' | 'next' | 'no' | 'nulls' | 'others' | 'over' | 'partition' | 'pg_catalog'
  | 'preceding' | 'precision' | 'range' | 'recursive' | 'rows' | 'sets' | 'ties' | 'time' | 'unbounded'
  | 'unknown' | 'varying' | 'within' | 'without' | 'zone' | 'information_schema' | 'operator' | 'ordinality'
  | 'delete' | 'insert' | 'matched' | 'merge' | 'nothing' | 'set' | 'update'
  ;

// PostgreSQL knows only these after INTERVAL, and takes any other unit for an alias.
intervalField : 'year' | 'month' | 'day' | 'hour' | 'minute' | 'second' ;
timeUnit
  : intervalField | 'week' | 'millisecond' | 'microsecond'
  | 'years' | 'months' | 'weeks' | 'days' | 'hours' | 'minutes' | 'seconds' | 'milliseconds'
  | 'microseconds'
  ;
